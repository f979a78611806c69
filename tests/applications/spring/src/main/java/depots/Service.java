package depots;

import java.util.List;
import java.util.Map;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.dao.DuplicateKeyException;
import org.springframework.data.annotation.Id;
import org.springframework.data.geo.*;
import org.springframework.data.mongodb.MongoDatabaseFactory;
import org.springframework.data.mongodb.MongoTransactionManager;
import org.springframework.data.mongodb.core.geo.*;
import org.springframework.data.mongodb.core.index.*;
import org.springframework.data.mongodb.core.mapping.Document;
import org.springframework.data.mongodb.core.mapping.TextScore;
import org.springframework.data.mongodb.core.query.TextCriteria;
import org.springframework.data.mongodb.repository.MongoRepository;
import org.springframework.data.mongodb.repository.config.EnableMongoRepositories;
import org.springframework.transaction.support.TransactionTemplate;

/** Makes its geospatial, text, wildcard and collated indexes as it starts, and queries by them. */
@SpringBootApplication
@EnableMongoRepositories(considerNestedRepositories = true)
public class Service {
    @Document
    record Depot(
            @Id String id,
            @Indexed(unique = true, collation = "{'locale': 'en', 'strength': 2}") String name,
            @GeoSpatialIndexed(type = GeoSpatialIndexType.GEO_2DSPHERE) GeoJsonPoint at,
            @TextIndexed(weight = 2) String note,
            @WildcardIndexed Map<String, Integer> stock,
            @TextScore Float score) {
        static Depot of(String name, double east, double north, String note) {
            return new Depot(null, name, new GeoJsonPoint(east, north), note, Map.of("crates", name.length()), null);
        }
    }

    interface Depots extends MongoRepository<Depot, String> {
        GeoResults<Depot> findByAtNear(Point point, Distance distance);

        List<Depot> findByAtWithin(GeoJsonPolygon zone);

        List<Depot> findByOrderByScoreDesc(TextCriteria words);
    }

    @Bean
    MongoTransactionManager transactions(MongoDatabaseFactory factory) {
        return new MongoTransactionManager(factory);
    }

    public static void main(String[] arguments) {
        String uri = "--spring.data.mongodb.uri=" + System.getenv("DATABASE_URI");
        try (var context = SpringApplication.run(Service.class, uri, "--spring.data.mongodb.auto-index-creation=true")) {
            check(context.getBean(Depots.class), context.getBean(TransactionTemplate.class));
        }
    }

    static void check(Depots depots, TransactionTemplate transaction) {
        transaction.execute(it -> depots.saveAll(List.of(
                Depot.of("Oslo", 10.7, 59.9, "damaged crates"), Depot.of("Riga", 24.1, 56.9, "a crate"), Depot.of("Porto", -8.6, 41.1, "wine"))));
        var near = depots.findByAtNear(new Point(11, 60), new Distance(1000, Metrics.KILOMETERS));
        expect(near.getContent().stream().map(GeoResult::getContent).toList(), "Oslo", "Riga");
        expect(depots.findByAtWithin(new GeoJsonPolygon(new Point(-10, 40), new Point(0, 40), new Point(-10, 45), new Point(-10, 40))), "Porto");
        expect(depots.findByOrderByScoreDesc(new TextCriteria().matching("crate")), "Riga", "Oslo");
        try {
            transaction.execute(it -> List.of(depots.save(Depot.of("Turku", 22.3, 60.5, "timber")), depots.save(Depot.of("OSLO", 0, 0, ""))));
            throw new AssertionError("a name was stored twice");
        } catch (DuplicateKeyException refused) {
            expect(depots.findByOrderByScoreDesc(new TextCriteria().matching("timber")));
        }
    }

    static void expect(List<Depot> found, String... names) {
        if (!found.stream().map(Depot::name).toList().equals(List.of(names))) {
            throw new AssertionError("expected " + List.of(names) + ", and found " + found);
        }
    }
}
