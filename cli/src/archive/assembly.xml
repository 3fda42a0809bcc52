<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>server</id>
  <formats><format>tar.gz</format></formats>
  <files>
    <file><source>src/archive/muster</source><outputDirectory>bin</outputDirectory><fileMode>0755</fileMode></file>
    <file><source>../scripts/find-jdk</source><outputDirectory>lib</outputDirectory><fileMode>0755</fileMode></file>
    <file><source>../scripts/launch</source><outputDirectory>lib</outputDirectory><fileMode>0755</fileMode></file>
    <file><source>target/muster.jar</source><outputDirectory>lib</outputDirectory><fileMode>0644</fileMode></file>
    <file><source>src/main/resources/node-jvm.options</source><outputDirectory>lib</outputDirectory><fileMode>0644</fileMode></file>
    <file><source>src/archive/muster.properties</source><outputDirectory>etc</outputDirectory><fileMode>0644</fileMode></file>
    <file><source>src/archive/muster.service</source><outputDirectory>etc</outputDirectory><fileMode>0644</fileMode></file>
  </files>
  <fileSets>
    <fileSet>
      <directory>..</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>LICENSE</include>
        <include>README.md</include>
        <include>CHANGELOG.md</include>
        <include>docs/**</include>
        <include>journal/**</include>
        <include>python/examples/*.py</include>
      </includes>
    </fileSet>
  </fileSets>
</assembly>
