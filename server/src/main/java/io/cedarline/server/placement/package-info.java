/** The endpoints that drain, remove and vouch for nodes. */
package io.cedarline.server.placement;
