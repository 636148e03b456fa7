package muster.depot.phone;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Base64;
import java.util.zip.DeflaterOutputStream;
import muster.api.ApiJson;

/** The QR code that sets up Collect: its settings as JSON, compressed, in base64. */
public final class SettingsCode {
  private SettingsCode() {}

  public static void writePng(
      String unit, String url, String name, String password, OutputStream out) throws IOException {
    ObjectNode settings = ApiJson.MAPPER.createObjectNode();
    settings
        .putObject("general")
        .put("server_url", url)
        .put("username", name)
        .put("password", password)
        .put("form_update_mode", "match_exactly")
        .put("periodic_form_updates_check", "every_fifteen_minutes")
        .put("autosend", "wifi_and_cellular");
    settings.putObject("admin");
    settings.putObject("project").put("name", "Muster " + unit);
    var text = new ByteArrayOutputStream();
    try (var packed = new DeflaterOutputStream(Base64.getEncoder().wrap(text))) {
      packed.write(ApiJson.MAPPER.writeValueAsBytes(settings));
    }
    out.write(QrCode.png(text.toString(UTF_8)));
  }
}
