/** The endpoints that drain and remove nodes, and trust their disks. */
package io.cedarline.server.placement;
