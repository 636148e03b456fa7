package muster.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.logging.ConsoleHandler;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.apache.commons.io.function.Uncheck;

/** A hub's log: one JSON object on each line of standard error. */
final class JsonLog extends Formatter {
  private final String hub;

  private JsonLog(String hub) {
    this.hub = hub;
  }

  /** Takes over this process's logging, that of its libraries too. */
  static void install(String hub) {
    Logger root = Logger.getLogger("");
    for (Handler handler : root.getHandlers()) {
      if (handler instanceof ConsoleHandler) {
        // It keeps the stream that was standard error when it was made.
        Handler renewed = new ConsoleHandler();
        root.removeHandler(handler);
        root.addHandler(renewed);
      }
    }
    for (Handler handler : root.getHandlers()) {
      install(hub, handler);
    }
  }

  static void install(String hub, Handler handler) {
    handler.setFormatter(new JsonLog(hub));
    // JSON is UTF-8 whatever the locale, and a service has none.
    Uncheck.accept(handler::setEncoding, UTF_8.name());
  }

  @Override
  public String format(LogRecord record) {
    ObjectNode line =
        JsonNodeFactory.instance
            .objectNode()
            .put("time", record.getInstant().toString())
            .put("level", record.getLevel().getName())
            .put("hub", hub)
            .put("source", record.getLoggerName())
            .put("message", formatMessage(record));
    if (record.getThrown() != null) {
      StringWriter trace = new StringWriter();
      record.getThrown().printStackTrace(new PrintWriter(trace));
      line.put("trace", trace.toString());
    }
    return line + "\n";
  }
}
