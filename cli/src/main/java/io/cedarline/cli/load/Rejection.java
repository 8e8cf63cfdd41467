package io.cedarline.cli.load;

import io.cedarline.cli.input.RecordText;

/** A row that the loader or the server has rejected. */
record Rejection(long rowNumber, RecordText text, long line, String reason) {}
