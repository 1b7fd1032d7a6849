package dev.cohash.common.catalog;

import dev.cohash.common.format.InputSettings;
import dev.cohash.common.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A named expression, bound again at each call. It belongs to the owner of its schema.
 *
 * @param parameterNames empty for a parameter without a name
 * @param bodySql a SELECT of one expression
 * @param isStrict whether a NULL argument gives NULL
 * @param searchPath that of its creation, by which it finds the functions that it calls
 * @param functions those that its body called at its creation, the only ones that it may find
 * @param inputSettings by which its literals are read; null for those of the caller
 * @param resolvesOverloads as in {@link View}
 */
public record SqlFunction(
    Signature signature,
    List<String> parameterNames,
    String bodySql,
    boolean isStrict,
    List<String> searchPath,
    List<Signature> functions,
    @Nullable InputSettings inputSettings,
    boolean resolvesOverloads) {
  /** What the callers of a function depend on, and a replacement must therefore keep. */
  public record Signature(RelationName name, List<DataType> parameterTypes, DataType returnType) {}

  public RelationName getName() {
    return signature.name();
  }

  public SqlFunction withSchema(String schemaName) {
    return new SqlFunction(
        new Signature(
            new RelationName(schemaName, getName().localName()),
            signature.parameterTypes(),
            signature.returnType()),
        parameterNames,
        bodySql,
        isStrict,
        searchPath,
        functions,
        inputSettings,
        resolvesOverloads);
  }

  public SqlFunction withFunctions(List<Signature> calledFunctions) {
    return new SqlFunction(
        signature,
        parameterNames,
        bodySql,
        isStrict,
        searchPath,
        calledFunctions,
        inputSettings,
        resolvesOverloads);
  }
}
