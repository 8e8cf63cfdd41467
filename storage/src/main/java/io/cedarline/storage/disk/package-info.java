/** The file system as a narrow interface, so that a simulator can replace it. */
package io.cedarline.storage.disk;
