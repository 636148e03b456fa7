package muster.depot.phone;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.zxing.BinaryBitmap;
import com.google.zxing.client.j2se.BufferedImageLuminanceSource;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import java.io.ByteArrayInputStream;
import java.util.Base64;
import java.util.Random;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.Test;

class QrCodeTest {
  @Test
  void aScannerThatMustFindTheCodeInThePictureReadsEachOne() throws Exception {
    Random random = new Random(1);
    for (int i = 0; i < 150; i++) {
      byte[] secret = new byte[600];
      random.nextBytes(secret);
      String text = Base64.getEncoder().encodeToString(secret);

      var picture =
          new BufferedImageLuminanceSource(
              ImageIO.read(new ByteArrayInputStream(QrCode.png(text))));

      assertThat(
              new QRCodeReader().decode(new BinaryBitmap(new HybridBinarizer(picture))).getText())
          .isEqualTo(text);
    }
  }
}
