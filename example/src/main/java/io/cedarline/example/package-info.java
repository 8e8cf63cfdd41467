/** A worked example of the Java client: a price history in a SQL database, written exactly once. */
package io.cedarline.example;
