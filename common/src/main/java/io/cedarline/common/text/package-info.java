/** Small operations on user-supplied text. */
package io.cedarline.common.text;
