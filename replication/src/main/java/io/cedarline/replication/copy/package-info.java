/**
 * Transfers a replica as files. The source exports its state and its whole retained log into a
 * session directory; the target pulls the files into a staging directory and verifies them.
 */
package io.cedarline.replication.copy;
