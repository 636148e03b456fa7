package muster.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.Test;

class JsonLogTest {
  @Test
  void theLogIsUtf8WhateverTheLocale() throws IOException {
    var log = new ByteArrayOutputStream();
    var handler = new StreamHandler(log, new SimpleFormatter());
    handler.setEncoding("US-ASCII");

    JsonLog.install("h0", handler);
    handler.publish(new LogRecord(Level.INFO, "жертви"));
    handler.flush();

    assertThat(log.toString(UTF_8)).contains("жертви");
  }
}
