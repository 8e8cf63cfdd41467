/** The REST handlers that create, describe, change, refresh and delete indices. */
package io.cedarline.server.index;
