/** A simulated cluster of replication hosts, for the tests of this module and of later ones. */
package io.cedarline.replication.testing;
