package io.muster.cli.common;

import io.muster.server.text.SizeText;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads an option that is a number of bytes. */
public final class Sizes implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
        return SizeText.parse(text)
                .orElseThrow(() -> new TypeConversionException("'" + text + "' is not a size such as 500MiB or 2GB"));
    }
}
