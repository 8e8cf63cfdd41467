/** Commands that change a shard's own state through its log. */
package io.cedarline.shard.command;
