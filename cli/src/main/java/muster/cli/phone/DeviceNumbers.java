package muster.cli.phone;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import muster.api.ApiJson;
import muster.hub.api.PrivateJson;
import muster.proof.crypto.Hash;
import muster.proof.log.Device;

/**
 * Gives each phone's name a {@link Device#number} for good, so that no phone's report replaces
 * another's. The search starts at a hash of the name, so that a unit which is restored or replaced
 * gives the same numbers again.
 */
final class DeviceNumbers {
  private final Path folder;
  private final Map<String, Integer> known = new HashMap<>();

  DeviceNumbers(Path folder) {
    this.folder = folder;
  }

  synchronized int of(String phone) throws IOException {
    Integer number = known.get(phone);
    if (number == null) {
      number = claim(phone);
      known.put(phone, number);
    }
    return number;
  }

  private int claim(String phone) throws IOException {
    int start = Math.floorMod(Hash.of(phone.getBytes(UTF_8)).w0(), Device.MAX_NUMBER);
    for (int step = 0; step < Device.MAX_NUMBER; step++) {
      int number = (start + step) % Device.MAX_NUMBER + 1;
      Path file = folder.resolve(number + ".json");
      if (!Files.exists(file)) {
        PrivateJson.replace(file, Map.of("name", phone));
      }
      if (ApiJson.MAPPER.readTree(file.toFile()).path("name").asText().equals(phone)) {
        return number;
      }
    }
    throw new PhoneRefusal(
        403, "4,096 phones have reported through this unit, which is its limit. Use another unit.");
  }
}
