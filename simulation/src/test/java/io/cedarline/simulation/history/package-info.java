/** What clients sent and received during a simulation, and the checks of that record. */
package io.cedarline.simulation.history;
