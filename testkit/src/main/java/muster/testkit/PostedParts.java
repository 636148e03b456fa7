package muster.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.LinkedHashMap;
import java.util.Map;

/** A filled form and its files, as Collect posts them. */
public final class PostedParts {
  private static final String BOUNDARY = "5b1c7e0a-93d4-4f6e-8a21-7c3f0d9e4b62";
  public static final String TYPE = "multipart/form-data; boundary=" + BOUNDARY;

  private PostedParts() {}

  public static byte[] body(String xml, Map<String, byte[]> files) {
    Map<String, byte[]> parts =
        new LinkedHashMap<>(Map.of("xml_submission_file", xml.getBytes(UTF_8)));
    parts.putAll(files);
    var body = new ByteArrayOutputStream();
    parts.forEach((name, bytes) -> {
      body.writeBytes(
          "--%s\r\nContent-Disposition: form-data; name=\"%s\"; filename=\"%s\"\r\nContent-Length: %d\r\n\r\n"
              .formatted(BOUNDARY, name, name, bytes.length)
              .getBytes(UTF_8));
      body.writeBytes(bytes);
      body.writeBytes("\r\n".getBytes(UTF_8));
    });
    body.writeBytes(("--" + BOUNDARY + "--\r\n").getBytes(UTF_8));
    return body.toByteArray();
  }
}
