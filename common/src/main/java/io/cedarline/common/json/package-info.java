/** The one JSON configuration that every module shares. */
package io.cedarline.common.json;
