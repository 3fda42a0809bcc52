<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.muster</groupId>
    <artifactId>muster-parent</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>muster-state</artifactId>
  <description>One group's replicated state: objects, call records and namespaces.</description>
  <properties>
    <!-- Some tests measure the heap with JOL, so objects must have the headers that they have in a node. -->
    <argLine>
      -XX:+UseParallelGC -XX:+UseCompactObjectHeaders --sun-misc-unsafe-memory-access=allow
      -Djol.magicFieldOffset=true -Djol.skipHotspotSAAttach=true -Djol.skipDynamicAttach=true
    </argLine>
  </properties>
  <dependencies>
    <dependency><groupId>io.muster</groupId><artifactId>muster-objects</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.dynatrace.hash4j</groupId><artifactId>hash4j</artifactId></dependency>
    <dependency><groupId>it.unimi.dsi</groupId><artifactId>fastutil-core</artifactId></dependency>
    <dependency><groupId>org.openjdk.jol</groupId><artifactId>jol-core</artifactId><version>0.17</version><scope>test</scope></dependency>
  </dependencies>
</project>
