<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.muster</groupId>
    <artifactId>muster-parent</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>muster-types</artifactId>
  <description>Checks, loads and runs jars of users' own types, and the kit to test them.</description>
  <properties>
    <!-- Some tests load a jar in their own JVM, which must open what CodeProcess does. -->
    <argLine>-XX:TieredStopAtLevel=1 -XX:+UseParallelGC --add-opens=java.base/java.util=ALL-UNNAMED --add-opens=java.base/java.util.function=ALL-UNNAMED --add-opens=java.base/java.util.regex=ALL-UNNAMED --add-opens=java.base/java.util.stream=ALL-UNNAMED</argLine>
  </properties>
  <dependencies>
    <dependency><groupId>io.muster</groupId><artifactId>muster-client</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.muster</groupId><artifactId>muster-ext</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
