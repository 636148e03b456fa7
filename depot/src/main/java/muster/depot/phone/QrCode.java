package muster.depot.phone;

import com.google.zxing.BarcodeFormat;
import com.google.zxing.DecodeHintType;
import com.google.zxing.EncodeHintType;
import com.google.zxing.ReaderException;
import com.google.zxing.WriterException;
import com.google.zxing.client.j2se.MatrixToImageWriter;
import com.google.zxing.common.BitMatrix;
import com.google.zxing.qrcode.QRCodeWriter;
import com.google.zxing.qrcode.decoder.Decoder;
import com.google.zxing.qrcode.detector.Detector;
import com.google.zxing.qrcode.encoder.QRCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Draws text as a QR code. */
public final class QrCode {
  /** What the largest code holds. */
  public static final int MAX_BYTES = 2_953;

  private static final int PIXELS = 600;

  private static final List<Map<DecodeHintType, ?>> SCANNERS =
      List.of(Map.of(), Map.of(DecodeHintType.TRY_HARDER, true));

  private QrCode() {}

  /**
   * A scanner can take a part of a code for a corner, so each mask is tried until one reads back.
   */
  public static byte[] png(String text) throws IOException {
    try {
      BitMatrix code = draw(text, Map.of());
      for (int mask = 0; mask < QRCode.NUM_MASK_PATTERNS && !isReadable(code); mask++) {
        code = draw(text, Map.of(EncodeHintType.QR_MASK_PATTERN, mask));
      }
      var image = new ByteArrayOutputStream();
      MatrixToImageWriter.writeToStream(code, "png", image);
      return image.toByteArray();
    } catch (WriterException e) {
      throw new IOException("That does not fit in a QR code.", e);
    }
  }

  private static BitMatrix draw(String text, Map<EncodeHintType, ?> hints) throws WriterException {
    return new QRCodeWriter().encode(text, BarcodeFormat.QR_CODE, PIXELS, PIXELS, hints);
  }

  private static boolean isReadable(BitMatrix code) {
    try {
      for (Map<DecodeHintType, ?> hints : SCANNERS) {
        var _ = new Decoder().decode(new Detector(code).detect(hints).getBits());
      }
      return true;
    } catch (ReaderException _) {
      return false;
    }
  }
}
