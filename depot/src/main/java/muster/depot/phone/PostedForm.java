package muster.depot.phone;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.proof.codec.MalformedException.require;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import muster.client.input.ScratchFiles;
import muster.proof.codec.MalformedException;
import muster.proof.log.Attachment;
import org.apache.commons.fileupload.FileItemIterator;
import org.apache.commons.fileupload.FileItemStream;
import org.apache.commons.fileupload.FileUpload;
import org.apache.commons.fileupload.FileUploadBase;
import org.apache.commons.fileupload.FileUploadException;
import org.apache.commons.fileupload.MultipartStream;
import org.apache.commons.fileupload.UploadContext;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * One POST of a submission. Its parts wait on disk, encrypted and under numbers, so that slow
 * phones take no memory and no name of theirs is ever a path.
 */
final class PostedForm implements Closeable {
  /** Collect splits a submission whose files come to more. */
  static final long ADVISED_BYTES = 100_000_000;

  private static final long MAX_BYTES = 128 << 20;
  private static final int MAX_XML_BYTES = 1 << 20;
  private static final int MAX_PARTS = 256;
  private static final String XML_PART = "xml_submission_file";

  private final Path folder;
  private final Map<String, Path> parts = new HashMap<>();

  private record Body(String getContentType, long contentLength, InputStream getInputStream)
      implements UploadContext {
    @Override
    public String getCharacterEncoding() {
      return UTF_8.name();
    }

    @Override
    @Deprecated
    @SuppressWarnings("InlineMeSuggester") // The library requires it, and calls contentLength.
    public int getContentLength() {
      return -1;
    }
  }

  PostedForm(Path scratch) throws IOException {
    folder = Files.createTempDirectory(scratch, "");
  }

  void read(HttpRequest request, InputStream body) throws IOException {
    FileUpload upload = new FileUpload();
    upload.setSizeMax(MAX_BYTES);
    upload.setFileSizeMax(Attachment.MAX_BYTES);
    upload.setPartHeaderSizeMax(2048);
    String type = request.headers().get(HttpHeaderNames.CONTENT_TYPE, "");
    try {
      FileItemIterator items =
          upload.getItemIterator(new Body(type, HttpUtil.getContentLength(request, -1L), body));
      while (items.hasNext()) {
        keep(items.next());
      }
    } catch (FileUploadBase.SizeLimitExceededException
        | FileUploadBase.FileSizeLimitExceededException
        | FileUploadBase.FileUploadIOException _) {
      throw new PhoneRefusal(413, "Too large: a file may have 100 MiB, and a request 128 MiB.");
    } catch (FileUploadException | MultipartStream.MalformedStreamException e) {
      throw new MalformedException("it is not whole multipart/form-data (" + e.getMessage() + ")");
    }
  }

  byte[] xml() throws IOException {
    Path xml = parts.get(XML_PART);
    if (xml == null) {
      throw new MalformedException("it has no part named " + XML_PART);
    }
    try (InputStream in = ScratchFiles.read(xml)) {
      byte[] answers = in.readNBytes(MAX_XML_BYTES + 1);
      if (answers.length > MAX_XML_BYTES) {
        throw new PhoneRefusal(413, "Too large: a form's answers may have 1 MiB.");
      }
      return answers;
    }
  }

  @Nullable Path file(String name) {
    return parts.get(name);
  }

  /** Whether the phone says that another POST will bring more files. */
  boolean isIncomplete() {
    return parts.containsKey("*isIncomplete*");
  }

  @Override
  public void close() throws IOException {
    PathUtils.deleteDirectory(folder);
  }

  private void keep(FileItemStream part) throws IOException {
    if (parts.size() == MAX_PARTS) {
      throw new PhoneRefusal(413, "Too large: a request may have 256 parts.");
    }
    Path file = folder.resolve(Integer.toString(parts.size()));
    require(parts.put(part.getFieldName(), file) == null, "two of its parts have one name");
    try (OutputStream out = ScratchFiles.write(file)) {
      part.openStream().transferTo(out);
    }
  }
}
