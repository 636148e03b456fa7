package muster.lab.demo;

import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import javax.imageio.ImageIO;

/** A drawing of a fallen bridge, which stands in for a photo. It needs no display. */
final class BridgePicture {
  private static final int WIDTH = 640;
  private static final int HEIGHT = 400;
  private static final int SKY = 0xbfdcf0;
  private static final int RIVER = 0x3f76a8;
  private static final int BANK = 0x6b8548;
  private static final int DECK = 0x4a4a4a;

  private BridgePicture() {}

  static byte[] png() throws IOException {
    BufferedImage image = new BufferedImage(WIDTH, HEIGHT, BufferedImage.TYPE_INT_RGB);
    for (int y = 0; y < HEIGHT; y++) {
      for (int x = 0; x < WIDTH; x++) {
        image.setRGB(x, y, colour(Math.abs(x - WIDTH / 2), y));
      }
    }
    var out = new ByteArrayOutputStream();
    ImageIO.write(image, "png", out);
    return out.toByteArray();
  }

  private static int colour(int fromMiddle, int y) {
    int deckTop = 160 + Math.max(0, 180 - fromMiddle);
    if (fromMiddle > 30 && y >= deckTop && y < deckTop + 20) {
      return DECK;
    }
    if (y >= Math.max(180, 760 - 3 * fromMiddle)) {
      return BANK;
    }
    return y > 310 ? RIVER : SKY;
  }
}
