package io.cedarline.search.compile;

import io.cedarline.search.nested.LevelDocuments;
import io.cedarline.search.query.QueryNode;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.join.ScoreMode;
import org.apache.lucene.search.join.ToParentBlockJoinQuery;

/** Compiles the {@code nested} query into a block join. */
final class NestedQueries {
  private NestedQueries() {}

  static Query compile(CompileContext context, QueryNode.Nested nested) {
    if (nested.ignoreUnmapped() && !context.schema().getNestedPaths().isNested(nested.path())) {
      context.rejectInSavedQuery("the unmapped path [" + nested.path() + "]");
      return MatchNoDocsQuery.INSTANCE;
    }
    return createJoin(
        new QueryCompiler(context.enterNested(nested.path())).compileRestricted(nested.query()),
        context.level(),
        nested.scoreMode());
  }

  static Query createJoin(Query childQuery, String parentLevel, QueryNode.NestedScoreMode mode) {
    ScoreMode scoreMode =
        switch (mode) {
          case AVG -> ScoreMode.Avg;
          case MAX -> ScoreMode.Max;
          case MIN -> ScoreMode.Min;
          case SUM -> ScoreMode.Total;
          case NONE -> ScoreMode.None;
        };
    return new ParentJoinQuery(
        new ToParentBlockJoinQuery(childQuery, new LevelDocuments(parentLevel), scoreMode),
        parentLevel,
        mode);
  }
}
