/** Typed node-to-node messaging, implemented over TCP in production and in memory in simulation. */
package io.cedarline.common.transport;
