package muster.depot.phone;

import com.google.zxing.BarcodeFormat;
import com.google.zxing.WriterException;
import com.google.zxing.client.j2se.MatrixToImageWriter;
import com.google.zxing.qrcode.QRCodeWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** Draws text as a QR code. */
public final class QrCode {
  /** What the largest code holds. */
  public static final int MAX_BYTES = 2_953;

  private static final int PIXELS = 600;

  private QrCode() {}

  public static byte[] png(String text) throws IOException {
    try {
      var image = new ByteArrayOutputStream();
      MatrixToImageWriter.writeToStream(
          new QRCodeWriter().encode(text, BarcodeFormat.QR_CODE, PIXELS, PIXELS), "png", image);
      return image.toByteArray();
    } catch (WriterException e) {
      throw new IOException("That does not fit in a QR code.", e);
    }
  }
}
