package dev.cohash.cli.load;

import dev.hardwood.HardwoodContext;
import dev.hardwood.internal.DecodeBuffers;
import dev.hardwood.internal.HardwoodContextImpl;
import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.internal.compression.lz4.Lz4RawDecompressor;
import dev.hardwood.metadata.CompressionCodec;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Decompresses pages of Parquet's codec LZ4. Such a page is a series of Hadoop frames: a big-endian
 * uncompressed size, then blocks that each follow their compressed size. Some old writers store one
 * unframed block instead.
 *
 * <p>Hardwood 1.1.0 returns wrong bytes for some small pages: it tries the unframed form first, and
 * copies a block whose two sizes are equal.
 */
final class HadoopLz4Decompressor implements Decompressor {
  /** Replaces the library's decompressor, for which {@code context} has no option. */
  static HardwoodContext installDecompressor(HardwoodContext context) {
    DecompressorFactory original = HardwoodContextImpl.of(context).decompressorFactory();
    DecompressorFactory replacement =
        new DecompressorFactory(null) {
          @Override
          public Decompressor getDecompressor(CompressionCodec codec) {
            return codec == CompressionCodec.LZ4
                ? new HadoopLz4Decompressor()
                : original.getDecompressor(codec);
          }
        };
    try {
      Field field = HardwoodContextImpl.class.getDeclaredField("decompressorFactory");
      field.setAccessible(true);
      field.set(context, replacement);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(
          "the field HardwoodContextImpl.decompressorFactory is not writable", e);
    }
    return context;
  }

  @Override
  public byte[] decompress(
      ByteBuffer compressed, int uncompressedSize, byte[] output, DecodeBuffers buffers) {
    return decompressFrames(compressed.slice(), output, uncompressedSize)
        ? output
        : new Lz4RawDecompressor().decompress(compressed, uncompressedSize, output, buffers);
  }

  @Override
  public String getName() {
    return "LZ4";
  }

  /** Returns whether all of {@code input} is frames of {@code outputSize} bytes in total. */
  private static boolean decompressFrames(ByteBuffer input, byte[] output, int outputSize) {
    int outputOffset = 0;
    int frameEnd = 0;
    while (input.remaining() >= Integer.BYTES) {
      int size = input.getInt();
      if (outputOffset == frameEnd && size >= 0 && size <= outputSize - outputOffset) {
        frameEnd += size;
      } else if (outputOffset < frameEnd && size > 0 && size <= input.remaining()) {
        byte[] block = new byte[size];
        input.get(block);
        try {
          outputOffset +=
              LZ4Factory.fastestInstance()
                  .safeDecompressor()
                  .decompress(block, 0, size, output, outputOffset, frameEnd - outputOffset);
        } catch (LZ4Exception _) {
          return false;
        }
      } else {
        return outputSize == 0;
      }
    }
    return outputOffset == outputSize && !input.hasRemaining();
  }
}
