/** Durable changes of the local file system. */
package io.cedarline.common.file;
