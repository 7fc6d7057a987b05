Third-party libraries

lib/ holds these libraries as unmodified jars. licenses/ has a copy of the licence and notice files that each jar
contains. Source code is available from each library's project, and as a sources jar under its Maven coordinates.
<#list dependencyMap as entry>
<#assign library = entry.getKey()/>

${library.groupId}:${library.artifactId}:${library.version}
<#if library.url??>
    Project: ${library.url}
</#if>
<#list library.licenses as license>
    Licence: ${license.name!}<#if license.url??> (${license.url?trim})</#if>
</#list>
</#list>
